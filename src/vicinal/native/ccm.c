/* AES-128-CCM, by an OpenSSL that is already loaded, so that the build needs none of its headers.
   The twin is `site.auth.ccm.SharedCcm`. */
#include "call.h"

#include <dlfcn.h>

enum { KEY_BYTES = 16, NONCE_BYTES = 13, TAG_BYTES_MAX = 16, BYTES_MAX = 65535 };
enum { SET_NONCE_BYTES = 0x9, GET_TAG = 0x10, SET_TAG = 0x11 };

static const void *(*aes_128_ccm)(void);
static void *(*new_context)(void);
static void (*free_context)(void *);
static int (*control)(void *, int, int, void *);
static int (*init)(void *, const void *, void *, const char *, const char *, int);
static int (*update)(void *, char *, int *, const char *, int);
static void (*clear_errors)(void);
static bool loaded;
/* For opening and for sealing. Making one costs more than a datagram does. The GIL guards them. */
static void *contexts[2];

static PyObject *load_ccm(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    const char *path = require(count == 1, "it takes one path") ? PyBytes_AsString(args[0]) : NULL;
    if (!path) return NULL;
    void *library = loaded ? NULL : dlopen(path, RTLD_NOW | RTLD_NOLOAD);
#define FIND(function, name) (function = dlsym(library, name))
    loaded |= library && FIND(aes_128_ccm, "EVP_aes_128_ccm") && FIND(new_context, "EVP_CIPHER_CTX_new") &&
              FIND(free_context, "EVP_CIPHER_CTX_free") && FIND(control, "EVP_CIPHER_CTX_ctrl") &&
              FIND(init, "EVP_CipherInit_ex") && FIND(update, "EVP_CipherUpdate") &&
              FIND(clear_errors, "ERR_clear_error");
    return PyBool_FromLong(loaded);
}

static bool has_context(int sealing) {
    return contexts[sealing] || ((contexts[sealing] = new_context()) &&
                                 init(contexts[sealing], aes_128_ccm(), NULL, NULL, NULL, sealing) == 1 &&
                                 control(contexts[sealing], SET_NONCE_BYTES, NONCE_BYTES, NULL) == 1);
}

/* The steps are those of OpenSSL's manual, in EVP_EncryptInit, under "CCM Mode". */
static PyObject *run(PyObject *const *args, Py_ssize_t count, int sealing) {
    char *key, *nonce, *data, *associated;
    Py_ssize_t key_size, nonce_size, size, associated_size;
    if (!require(loaded && count == 5, "it takes five arguments, after load_ccm") ||
        PyBytes_AsStringAndSize(args[0], &key, &key_size) || PyBytes_AsStringAndSize(args[2], &nonce, &nonce_size) ||
        PyBytes_AsStringAndSize(args[3], &data, &size) ||
        PyBytes_AsStringAndSize(args[4], &associated, &associated_size))
        return NULL;
    long tag_size = PyLong_AsLong(args[1]);
    if (!require(key_size == KEY_BYTES && nonce_size == NONCE_BYTES && 0 < tag_size && tag_size <= TAG_BYTES_MAX,
                 "the key, the nonce or the tag has the wrong length"))
        return NULL;
    size -= sealing ? 0 : tag_size;
    if (!require((sealing || 0 < size) && size <= BYTES_MAX && 0 < associated_size && associated_size <= BYTES_MAX,
                 "there is nothing to encrypt or decrypt, or too much"))
        return NULL;
    PyObject *result = PyBytes_FromStringAndSize(NULL, sealing ? size + tag_size : size);
    if (!result) return NULL;
    char *out = PyBytes_AsString(result);
    int written;
    if (has_context(sealing) && control(contexts[sealing], SET_TAG, tag_size, sealing ? NULL : data + size) == 1 &&
        init(contexts[sealing], NULL, NULL, key, nonce, sealing) == 1 &&
        update(contexts[sealing], NULL, &written, NULL, size) == 1 &&
        update(contexts[sealing], NULL, &written, associated, associated_size) == 1 &&
        update(contexts[sealing], out, &written, data, size) == 1 &&
        (!sealing || control(contexts[sealing], GET_TAG, tag_size, out + size) == 1))
        return result;
    Py_DECREF(result);
    free_context(contexts[sealing]); /* It may be left halfway through a message. */
    contexts[sealing] = NULL;
    clear_errors(); /* TLS would take them for its own. */
    return PyErr_Format(PyExc_ValueError, "the tag is wrong, or OpenSSL lacks AES-CCM");
}

static PyObject *seal_ccm(PyObject *module, PyObject *const *args, Py_ssize_t count) { return run(args, count, 1); }
static PyObject *open_ccm(PyObject *module, PyObject *const *args, Py_ssize_t count) { return run(args, count, 0); }

PyMethodDef ccm_functions[] = {
    FUNCTION(load_ccm, "load_ccm(path) -> whether that loaded library gives OpenSSL's functions"),
    FUNCTION(seal_ccm, "seal_ccm(key, tag_bytes, nonce, plain, associated_data) -> sealed"),
    FUNCTION(open_ccm, "open_ccm(key, tag_bytes, nonce, sealed, associated_data) -> plain"),
    {0},
};

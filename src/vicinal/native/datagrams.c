/* Reads and sends many datagrams in one system call. Only Linux has those. The twin is in `node.ingest.udp`. */
#include "call.h"

#ifdef __linux__
#include <netinet/in.h>
#include <string.h>
#include <sys/socket.h>

#define AT_ONCE 64
#define DATAGRAM_BYTES_MAX 2048

/* Where a datagram came from, and how to answer it. Python sees only its bytes. */
typedef struct {
    /* The sockets of a group share an address, so any of them can answer. */
    int socket, group;
    socklen_t sender_size, called_size;
    struct sockaddr_in6 sender;
    /* Which of several addresses it was sent to, as a control message. */
    _Alignas(struct cmsghdr) char called[CMSG_SPACE(sizeof(struct in6_pktinfo))];
} Source;

typedef struct {
    struct mmsghdr messages[AT_ONCE];
    struct iovec bodies[AT_ONCE];
    Source sources[AT_ONCE];
} Batch;

static void describe(Batch *batch, int at, char *data, size_t size) {
    Source *source = &batch->sources[at];
    batch->bodies[at] = (struct iovec){data, size};
    batch->messages[at].msg_hdr = (struct msghdr){
        .msg_name = &source->sender,
        .msg_namelen = source->sender_size,
        .msg_iov = &batch->bodies[at],
        .msg_iovlen = 1,
        .msg_control = source->called,
        .msg_controllen = source->called_size,
    };
}

static bool append_read(PyObject *read, Batch *batch, int at) {
    Source *source = &batch->sources[at];
    struct msghdr *header = &batch->messages[at].msg_hdr;
    source->sender_size = header->msg_namelen, source->called_size = header->msg_controllen;
    struct cmsghdr *called = CMSG_FIRSTHDR(header);
    /* With no interface named, the routing table chooses it. */
    if (called && called->cmsg_level == IPPROTO_IP && called->cmsg_type == IP_PKTINFO)
        ((struct in_pktinfo *)CMSG_DATA(called))->ipi_ifindex = 0;
    PyObject *data = PyBytes_FromStringAndSize(batch->bodies[at].iov_base, batch->messages[at].msg_len);
    PyObject *from = PyBytes_FromStringAndSize((char *)source, sizeof *source);
    PyObject *pair = data && from ? PyTuple_Pack(2, data, from) : NULL;
    bool appended = pair && !PyList_Append(read, pair);
    Py_XDECREF(data), Py_XDECREF(from), Py_XDECREF(pair);
    return appended;
}

static PyObject *read_datagrams(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Call call = {.args = args, .count = count};
    int64_t socket = next_integer(&call), group = next_integer(&call);
    int64_t size = next_integer(&call), most = next_integer(&call);
    if (!require(0 < size && size <= DATAGRAM_BYTES_MAX, "the size is out of range") || refused(&call)) return NULL;
    char *space = PyMem_Malloc(AT_ONCE * size);
    PyObject *read = space ? PyList_New(0) : PyErr_NoMemory();
    Batch batch;
    for (int found = AT_ONCE; read && found == AT_ONCE && PyList_Size(read) < most;) {
        memset(batch.sources, 0, sizeof batch.sources);
        for (int at = 0; at < AT_ONCE; at++) {
            Source *source = &batch.sources[at];
            source->socket = socket, source->group = group;
            source->sender_size = sizeof source->sender, source->called_size = sizeof source->called;
            describe(&batch, at, space + at * size, size);
        }
        found = recvmmsg(socket, batch.messages, AT_ONCE, MSG_DONTWAIT, NULL);
        for (int at = 0; read && at < found; at++)
            if (!append_read(read, &batch, at)) Py_CLEAR(read);
    }
    PyMem_Free(space);
    return read;
}

/* One that cannot be sent is skipped. */
static void send_batch(Batch *batch, int count) {
    Py_BEGIN_ALLOW_THREADS;
    for (int at = 0, end; at < count;) {
        Source *first = &batch->sources[at];
        for (end = at + 1; end < count && batch->sources[end].group == first->group;) end++;
        int sent = sendmmsg(first->socket, batch->messages + at, end - at, MSG_DONTWAIT);
        at += sent > 0 ? sent : 1;
    }
    Py_END_ALLOW_THREADS;
}

static bool take_answer(Batch *batch, int at, PyObject *pair) {
    char *data, *from;
    Py_ssize_t size, from_size;
    Source *source = &batch->sources[at];
    if (!require(PyTuple_Check(pair) && PyTuple_Size(pair) == 2, "each answer must be a pair") ||
        PyBytes_AsStringAndSize(PyTuple_GetItem(pair, 0), &data, &size) ||
        PyBytes_AsStringAndSize(PyTuple_GetItem(pair, 1), &from, &from_size) ||
        !require(from_size == sizeof *source, "that is no source"))
        return false;
    memcpy(source, from, sizeof *source);
    describe(batch, at, data, size);
    return require(source->sender_size <= sizeof source->sender && source->called_size <= sizeof source->called,
                   "that is no source");
}

static PyObject *send_datagrams(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    /* Unlike a list, a tuple keeps its bytes alive while other threads run. */
    if (!require(count == 1 && PyTuple_Check(args[0]), "it takes one tuple")) return NULL;
    Batch batch;
    for (Py_ssize_t next = 0, size = PyTuple_Size(args[0]); next < size;) {
        int taken = 0;
        while (taken < AT_ONCE && next < size)
            if (!take_answer(&batch, taken++, PyTuple_GetItem(args[0], next++))) return NULL;
        send_batch(&batch, taken);
    }
    Py_RETURN_NONE;
}

PyMethodDef datagrams_functions[] = {
    FUNCTION(read_datagrams, "read_datagrams(socket, group, size, most) -> [(data, source), ...]"),
    FUNCTION(send_datagrams, "send_datagrams(((data, source), ...))"),
    {0},
};
#else
PyMethodDef datagrams_functions[] = {{0}};
#endif

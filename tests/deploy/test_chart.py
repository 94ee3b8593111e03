"""The Helm chart, with real nodes in place of its containers."""

import base64
import bisect
import gzip
import os
import random
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import kubernetes_validate
import psutil
import pytest
import yaml

from tests.node.tier import status_of, until
from tests.site.cities import country, files_in, vicinal, write_list
from vicinal.hub.nodes import Nodes
from vicinal.recording.sensors import write_sensors
from vicinal.site.hub_file import HubFile
from vicinal.site.provisioning import enrolment
from vicinal.site.provisioning.port_allocation import loopback_addresses, name_nodes, parse_address
from vicinal.site.site import Site
from vicinal.synth import make_city

pytestmark = pytest.mark.skipif(not shutil.which("helm"), reason="needs helm")
CHART = Path(__file__).parents[2] / "deploy" / "helm"
SECRET_BYTES_MAX = 1 << 20
POD_IPS = {number: f"127.0.0.{number}" for number in (1, 2, 3)}


@pytest.fixture
def chart(tmp_path):
    port, link_port = (parse_address(address)[1] for address in loopback_addresses(2))
    write_sensors(make_city(4, 1), sensors := tmp_path / "sensors.csv")
    nodes = ",".join(f"{ip}:{port}" for ip in POD_IPS.values())
    site, chart = tmp_path / "site", tmp_path / "chart"
    vicinal("init", site, "--sensors", sensors, "--nodes", nodes, "--link-port", link_port, "--window", 1)
    shutil.copytree(CHART, chart, ignore=shutil.ignore_patterns("bundle"))
    vicinal("bundle", site, "--all-nodes", "--out", chart / "bundle")
    return chart


def template(chart, *options):
    command = ["helm", "template", "city", chart, "--set", "image=vicinal:1", *options]
    return subprocess.run(command, capture_output=True, text=True)


def render(chart, *options):
    """The last object of each kind, once all have passed Kubernetes' schemas."""
    done = template(chart, *options)
    assert done.returncode == 0, done.stderr
    objects = list(filter(None, yaml.safe_load_all(done.stdout)))
    for each in objects:
        kubernetes_validate.validate(each, kubernetes_validate.latest_version(), strict=True)
    return {each["kind"]: each for each in objects}


def mount_secret(secret, source, folder):
    """As the kubelet does: each name at the top is a link into a hidden folder."""
    for item in source["items"]:
        (path := folder / "..data" / item["path"]).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(base64.b64decode(secret["data"][item["key"]]))
        path.chmod(source["defaultMode"])
    for path in (folder / "..data").iterdir():
        (folder / path.name).symlink_to(path)


def command_of(container, number, root):
    """Its arguments, with the variables expanded and the paths under `root`."""
    fields = {"metadata.labels['apps.kubernetes.io/pod-index']": str(number), "status.podIP": POD_IPS[number]}
    values = {each["name"]: fields[each["valueFrom"]["fieldRef"]["fieldPath"]] for each in container["env"]}
    words = (re.sub(r"\$\((\w+)\)", lambda found: values[found[1]], word) for word in container["args"])
    return [sys.executable, "-m", "vicinal", *(f"{root}{word}" if word[0] == "/" else word for word in words)]


@pytest.mark.live
def test_nodes_run_on_the_arguments_and_files_that_it_renders(chart, tmp_path):
    objects = render(chart)
    assert objects["PodDisruptionBudget"]["spec"]["maxUnavailable"] == 1
    spec = objects["StatefulSet"]["spec"]
    pod, first = spec["template"]["spec"], spec["ordinals"]["start"]
    [container] = pod["containers"]
    ports = {each["name"]: each["containerPort"] for each in container["ports"]}
    probe, mount = container["readinessProbe"]["httpGet"], container["volumeMounts"][0]["mountPath"]
    with ExitStack() as stack:
        nodes, bundles = {}, {}
        for number in range(first, first + spec["replicas"]):
            root = tmp_path / f"pod-{number}"
            mount_secret(objects["Secret"], pod["volumes"][0]["secret"], bundle := Path(f"{root}{mount}"))
            bundles[bundle] = files_in(bundle)
            nodes[number] = stack.enter_context(psutil.Popen(command_of(container, number, root)))
            stack.callback(lambda node=nodes[number]: node.is_running() and node.kill())
        for number, node in nodes.items():
            url = f"{probe['scheme'].lower()}://{POD_IPS[number]}:{ports[probe['port']]}"
            until(lambda url=url: status_of(url + probe["path"])[0] == 200)
            until(lambda url=url: status_of(url + "/safe-to-stop")[0] == 200)
            listening = {each.laddr for each in node.net_connections() if each.status == psutil.CONN_LISTEN}
            assert listening == {(POD_IPS[number], ports[container["livenessProbe"]["tcpSocket"]["port"]])}
        for node in nodes.values():
            node.terminate()
            assert node.wait(pod["terminationGracePeriodSeconds"]) == 0
    assert {bundle: files_in(bundle) for bundle in bundles} == bundles


def test_a_large_city_keeps_its_plans_on_a_volume(chart):
    (chart / "bundle" / "plans" / "large").write_bytes(bytes(1 << 20))
    assert "see plansVolume" in template(chart).stderr
    shutil.rmtree(chart / "bundle" / "plans")
    objects = render(chart, "--set", "plansVolume.persistentVolumeClaim.claimName=plans")
    volumes = objects["StatefulSet"]["spec"]["template"]["spec"]["volumes"]
    assert {"name": "plans", "persistentVolumeClaim": {"claimName": "plans"}} in volumes


def test_the_largest_bundle_that_it_takes_fits_in_the_secret_in_which_helm_keeps_a_release(chart, tmp_path):
    def stored_bytes(size):
        """Of a release whose bundle has this many more bytes that do not pack. None if it is refused."""
        (chart / "bundle" / "plans" / "large").write_bytes(random.Random(0).randbytes(size))
        command = ["helm", "install", "city", chart, "--set", "image=vicinal:1", "--dry-run=client", "-ojson"]
        done = subprocess.run(command, capture_output=True, env=os.environ | {"KUBECONFIG": str(kube)})
        assert done.returncode == 0 or b"see plansVolume" in done.stderr, done.stderr
        return None if done.returncode else len(base64.b64encode(gzip.compress(done.stdout)))

    clusters = [{"name": "c", "cluster": {"server": f"http://{loopback_addresses(1)[0]}"}}]
    settings = {"current-context": "c", "contexts": [{"name": "c", "context": {"cluster": "c"}}]}
    (kube := tmp_path / "kube").write_text(yaml.safe_dump(settings | {"clusters": clusters}))
    sizes = range(0, 1 << 20, 1000)
    largest = sizes[bisect.bisect(sizes, False, key=lambda size: stored_bytes(size) is None) - 1]
    assert 0.95 * SECRET_BYTES_MAX < stored_bytes(largest) <= SECRET_BYTES_MAX


def test_it_refuses_no_bundle_and_the_operators_own_folder(chart, tmp_path):
    shutil.rmtree(chart / "bundle")
    assert "--all-nodes" in template(chart).stderr
    shutil.copytree(tmp_path / "site", chart / "bundle")
    assert "with ca.key" in template(chart).stderr


def test_it_follows_a_site_that_adds_and_retires_nodes(chart, tmp_path):
    def renewed(*revoked):
        shutil.rmtree(chart / "bundle")
        vicinal("bundle", site.path, "--all-nodes", "--out", chart / "bundle")
        for name in revoked:
            (chart / "bundle" / "nodes" / f"{name}.pem").unlink()
        return chart

    site = Site.open(tmp_path / "site")
    old = site.settings.nodes
    enrolment.admit_nodes(site, [*old, *name_nodes([f"127.0.0.4:{old[0].port}"], old)])
    spec = render(renewed("n1"))["StatefulSet"]["spec"]
    assert (spec["ordinals"]["start"], spec["replicas"]) == (2, 3)
    assert re.findall(r"pod-name: (.*)", template(chart).stdout) == ["city-2", "city-3", "city-4"]
    assert "rotate SITE --node n3" in template(renewed("n3")).stderr


def test_hubs_have_a_set_of_their_own_and_a_bundle_with_no_sensor_list(tmp_path):
    site, chart, listed = tmp_path / "site", tmp_path / "chart", write_list(tmp_path / "list.csv", country())
    hosts = "--nodes", "a:8400,b:8400,c:8400", "--hubs", "x:8443,y:8443"
    vicinal("init", site, "--sensors", listed, *hosts)
    (site / "inputs.toml").write_text('[http]\ncert_file = "inputs/hubs.pem"\n')
    shutil.copytree(CHART, chart, ignore=shutil.ignore_patterns("*bundle"))
    vicinal("bundle", site, "--all-nodes", "--out", chart / "bundle")
    vicinal("bundle", site, "--all-hubs", "--out", chart / "hub-bundle")
    render(chart)
    objects = {
        (each["kind"], each["metadata"]["name"]): each
        for each in filter(None, yaml.safe_load_all(template(chart).stdout))
    }
    spec, of_nodes = (objects["StatefulSet", name]["spec"] for name in ("city-hub", "city"))
    assert (spec["replicas"], spec["ordinals"]["start"]) == (2, 1) and spec["selector"] != of_nodes[
        "selector"
    ]
    assert [each["port"] for each in objects["Service", "city-h2"]["spec"]["ports"]] == [8443, 9443]
    pod = spec["template"]["spec"]
    assert pod["containers"][0]["readinessProbe"]["httpGet"]["scheme"] == "HTTPS"
    mount_secret(
        objects["Secret", "city-hub-bundle"], pod["volumes"][0]["secret"], bundle := tmp_path / "etc"
    )
    assert not Nodes(HubFile.load(bundle, "h2"), tmp_path / "data").lists.terms
    assert (bundle / "inputs" / "hubs.token").exists()

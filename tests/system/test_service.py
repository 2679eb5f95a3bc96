"""The installed package and its systemd units, on three containers. Needs root and --full-size."""

import contextlib
import json
import os
import re
import shutil
from pathlib import Path

import pytest

from harness.container import boot_container, create_network_namespace, prepare_root
from harness.manual import read_command_blocks
from harness.programs import BUILD_DIRECTORY, run_command
from harness.waiting import wait_until

ANCHOR_PATH, DAEMON_PATH = "/usr/bin/ramvol-anchor", "/usr/bin/ramvold"
HOSTS = r"127.0.0.11 host-a\n127.0.0.12 host-b\n127.0.0.13 host-c\n"
CLIENT_ENVIRONMENT = "export RAMVOL_CONFIG=/etc/ramvol/client.toml; "
JOB_COMMAND = "cd; ramvol run --config job.toml --volume job:work --"


def build_packages(directory):
    """Build the package, a newer copy, and an older one without mimalloc. Return its Depends."""
    run_command("cpack", "-B", directory / "build", cwd=BUILD_DIRECTORY)
    (package_path,) = (directory / "build").glob("ramvol_*.deb")
    shutil.copy(package_path, directory)
    content = directory / "newer"
    run_command("dpkg-deb", "--raw-extract", package_path, content)
    run_command("sed", "-i", "/^Version:/s/$/+1/", content / "DEBIAN" / "control")
    run_command("dpkg-deb", "--build", content, directory / "newer.deb")
    run_command("sed", "-Ei", r"/^Version:/s/\+1/~1/; s/libmimalloc[^,]*, //; /50ramvol/d",
                *(content / "DEBIAN" / name for name in ("control", "conffiles", "md5sums")))
    shutil.rmtree(content / "etc" / "apt")
    run_command("dpkg-deb", "--build", content, directory / "older.deb")
    dependencies = run_command("dpkg-deb", "--field", package_path, "Depends").stdout.decode()
    return [dependency.split()[0] for dependency in dependencies.split(",")]


@pytest.fixture
def nodes(is_full_size, cluster_directory_factory):
    if not is_full_size or os.geteuid() != 0 or not shutil.which("systemd-nspawn"):
        pytest.skip("needs root, --full-size and `scripts/install-packages service-test`")
    directory = cluster_directory_factory()
    root_directory = prepare_root(["needrestart", *build_packages(directory)])
    with create_network_namespace() as namespace, contextlib.ExitStack() as exit_stack:
        yield [
            exit_stack.enter_context(boot_container(name, root_directory, namespace, directory))
            for name in ("host-a", "host-b", "host-c")
        ]


def get_property(node, name, unit="ramvol"):
    return node.read_output(f"systemctl show --property {name} --value {unit}")


def get_processes(nodes, program_path):
    return [node.find_process(program_path) for node in nodes]


def get_generations(node):
    text = node.read_output(CLIENT_ENVIRONMENT + "ramvol node list --json")
    return {entry["name"]: entry["generation"] for entry in json.loads(text)}


def assert_job_reads_data(node):
    node.run_script(f"{JOB_COMMAND} cmp data work/data", user="job")


def follow_deployment_guide(nodes):
    """Run the guide's commands as written. Only the edit of the example is the test's own."""
    blocks = read_command_blocks("docs/deployment.md", "On several machines")
    install, configure, protect_secret, start_anchor, create_cluster, run_job = blocks
    for node in nodes:
        node.run_script(f"printf '{HOSTS}' >> /etc/hosts; cd /mnt; {install}")
    nodes[0].run_script(f"{configure} cp /etc/ramvol/* /mnt")
    for number, node in enumerate(nodes, 1):
        node.run_script(f"cp /mnt/secret /mnt/client.toml /etc/ramvol; {protect_secret}")
        edits = f"/^listen/s/.11:/.1{number}:/; s/192.0.2/127.0.0/g; s/64GiB/1GiB/"
        node.run_script(f"editor() {{ sed -i '{edits}' $1; }}; {start_anchor}")
    nodes[0].run_script(create_cluster)
    nodes[1].run_script(CLIENT_ENVIRONMENT + run_job)
    nodes[0].run_script("systemd-analyze verify ramvol.service ramvol-monitor.service")


def check_job_of_another_user(node):
    node.run_script(
        f"{CLIENT_ENVIRONMENT} useradd --create-home job; ramvol volume create job --size 256MiB\n"
        'echo "token = \\"$(ramvol token create job)\\"" | install -o job -m 600 /dev/stdin'
        " ~job/job.toml"
    )
    node.run_script(f"head -c 64M /dev/urandom > ~/data; {JOB_COMMAND} cp data work", user="job")
    assert_job_reads_data(node)
    for script in ["cat /etc/ramvol/secret", f"kill -USR1 {get_property(node, 'MainPID')}"]:
        result = node.run_script(script, user="job", check=False)
        assert re.search(b"denied|not permitted", result.stderr)


def check_sandbox(node):
    """The unit's restrictions must leave the segment its memfd, huge pages and memory lock."""
    user_id = int(node.read_output("id -u ramvol"))
    daemon = node.find_process(DAEMON_PATH)
    assert user_id != 0 and {*daemon.uids(), *node.find_process(ANCHOR_PATH).uids()} == {user_id}
    mappings = Path(f"/proc/{daemon.pid}/smaps").read_text()
    segment = re.search(r"memfd:ramvol-segment.*?VmFlags:[^\n]*", mappings, re.DOTALL)[0]
    assert int(re.search(r"ShmemPmdMapped: +(\d+)", segment)[1]) > 0
    assert get_property(node, "LimitMEMLOCK") == "infinity"
    # Only a systemd with CAP_SYS_RESOURCE can raise the hard limit that it inherited.
    if "sys_resource" in node.read_output("setpriv --dump"):
        assert "lo" in segment.split("VmFlags:")[1].split()


def get_readiness(node):
    request = r"GET /readyz?node=host-b HTTP/1.0\r\n\r\n"
    script = f"exec 3<>/dev/tcp/127.0.0.1/7401; printf '{request}' >&3; head -n 1 <&3"
    return node.run_script(script, check=False).stdout


def check_monitor(node):
    node.run_script("systemctl enable --now ramvol-monitor")
    wait_until(lambda: b"200 OK" in get_readiness(node), "the monitor reported host-b as ready")


def check_reload_and_daemon_crash(nodes):
    anchors = get_processes(nodes, ANCHOR_PATH)
    nodes[0].run_script("systemctl reload ramvol")
    nodes[1].find_process(DAEMON_PATH).kill()
    expected_generations = {"host-a": 2, "host-b": 2, "host-c": 1}
    wait_until(lambda: get_generations(nodes[0]) == expected_generations, "two daemons restarted")
    assert get_processes(nodes, ANCHOR_PATH) == anchors
    assert_job_reads_data(nodes[0])


def check_package_upgrade(nodes):
    anchors, daemons = get_processes(nodes, ANCHOR_PATH), get_processes(nodes, DAEMON_PATH)
    monitor_pid = get_property(nodes[0], "MainPID", "ramvol-monitor")
    for node in nodes:
        node.run_script("NEEDRESTART_MODE=a apt-get install --yes /mnt/newer.deb")
        # needrestart sees the replaced binaries, and still leaves the service alone.
        assert "ramvol.service" in node.read_output("needrestart -b -r l")
        node.run_script("needrestart -r a")
    assert get_processes(nodes, DAEMON_PATH) == daemons
    assert get_property(nodes[0], "MainPID", "ramvol-monitor") not in ("0", monitor_pid)
    assert all(os.readlink(f"/proc/{daemon.pid}/exe").endswith("(deleted)") for daemon in daemons)

    nodes[0].run_script(f"{CLIENT_ENVIRONMENT} ramvol cluster upgrade --daemon {DAEMON_PATH}")

    for daemon in get_processes(nodes, DAEMON_PATH):
        assert os.readlink(f"/proc/{daemon.pid}/exe") == DAEMON_PATH
    assert get_processes(nodes, ANCHOR_PATH) == anchors
    assert_job_reads_data(nodes[0])


def check_daemon_crash_after_a_downgrade(node):
    """The anchor restarts the daemon of the replaced package, which needs its libraries."""
    node.run_script("apt-mark auto libmimalloc2.0; apt-get install --yes --allow-downgrades "
                    "/mnt/older.deb; apt-get autoremove --yes")
    generation = get_generations(node)[node.name]
    node.find_process(DAEMON_PATH).kill()
    wait_until(lambda: get_generations(node)[node.name] == generation + 1, "the daemon restarted")


def check_anchor_crash(nodes):
    nodes[2].find_process(ANCHOR_PATH).kill()
    wait_until(lambda: get_generations(nodes[0])["host-c"] == 1, "a new anchor joined")
    script = CLIENT_ENVIRONMENT + "ramvol volume info job --json"
    wait_until(
        lambda: json.loads(nodes[0].read_output(script))["state"] == "healthy", "the rebuild ended"
    )
    assert_job_reads_data(nodes[0])


def check_failed_starts(node):
    """A start reports its failure. Only one that can correct itself is retried, without end."""
    node.run_script("systemctl stop ramvol; cp -a /etc/ramvol /etc/ramvol.original")
    for change, expected_message, expected_state in [
        ("sed -i '3i sise = 1' anchor.toml", 'anchor.toml:3: unknown key="sise"', "failed"),
        ("chown root secret", "cannot read secret_file", "failed"),
        ("sed -i /^listen/s/127.0.0/192.0.2/ anchor.toml", "cannot listen", "auto-restart"),
    ]:
        node.run_script(f"cp -aT /etc/ramvol.original /etc/ramvol; cd /etc/ramvol; {change}")
        node.run_script("systemctl reset-failed")
        assert node.run_script("systemctl start ramvol", check=False).returncode != 0
        assert get_property(node, "SubState") == expected_state
        assert expected_message in node.read_output("journalctl --sync; journalctl -u ramvol")
    start_limit = int(get_property(node, "StartLimitBurst"))
    wait_until(lambda: int(get_property(node, "NRestarts")) > start_limit, "the start was retried")
    # A retry that saw a partly copied file would fail for good.
    node.run_script("mv /etc/ramvol.original/anchor.toml /etc/ramvol")
    wait_until(lambda: get_property(node, "SubState") == "running", "the service ran")


def check_removal(node):
    node.run_script("apt-get purge --yes ramvol")
    assert node.run_script("pgrep -u ramvol", check=False).returncode == 1
    for unit in ("ramvol", "ramvol-monitor"):
        assert get_property(node, "LoadState", unit) == "not-found"
    assert node.read_output("find /usr /etc/{apt,needrestart,systemd} -name '*ramvol*'") == ""
    node.run_script("cmp /etc/ramvol/secret /mnt/secret")


@pytest.mark.timeout(1800)
def test_service_from_installation_to_removal(nodes):
    follow_deployment_guide(nodes)
    check_job_of_another_user(nodes[0])
    check_sandbox(nodes[0])
    check_monitor(nodes[0])
    check_reload_and_daemon_crash(nodes)
    check_package_upgrade(nodes)
    check_daemon_crash_after_a_downgrade(nodes[0])
    check_anchor_crash(nodes)
    check_failed_starts(nodes[2])
    check_removal(nodes[0])

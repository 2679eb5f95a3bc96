"""An openssl.cnf that provides no SHA-256 is an error of each program, and aborts none."""

import pytest

from harness.programs import RAMVOL_ANCHOR, run_command

SECTIONS = {
    "legacy": "providers = list\n[list]\nlegacy = active\n[active]\nactivate = 1",
    "fips": "alg_section = algorithms\n[algorithms]\ndefault_properties = fips=yes",
}


@pytest.mark.parametrize("name", SECTIONS)
def test_missing_algorithm_is_an_error(start_cluster, tmp_path, name):
    cluster = start_cluster(3, "64MiB")
    holder, _ = cluster.issue_token("--tenant", "default")
    config_path = tmp_path / "openssl.cnf"
    config_path.write_text(f"openssl_conf = main\n[main]\n{SECTIONS[name]}\n")
    job = ("run", "--output", f"output:{tmp_path}/output", "--", "true")
    anchor = (RAMVOL_ANCHOR, "--listen=127.0.0.1:0", "--segment-size=64MiB", "--allow-overcommit",
              "--secret-file", cluster.directory / "secret")

    for view, command in ((cluster, (cluster.program, "volume", "list")),
                          (holder, (cluster.program, *job)), (cluster, anchor)):
        environment = {**view.environment, "OPENSSL_CONF": str(config_path)}
        result = run_command(*command, env=environment, check=False)
        assert result.returncode == 1 and b"openssl.cnf" in result.stderr

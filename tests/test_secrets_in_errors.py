"""No error of a tool repeats a password or a secret, wherever it was given."""

import pytest

from harness import RedisServer, lockstep

SECRET = "c2VjcmV0IG9mIHRoZSBtZW1iZXJz"


def test_a_server_that_quotes_the_login(make_cluster, tmp_path):
    cluster, file = make_cluster(logs=1, nodes=1), tmp_path / "password"
    file.write_text(SECRET * 6)  # of which the server quotes only the start
    with RedisServer(tmp_path / "redis", ["--rename-command", "AUTH", "HIDDEN"]) as server:
        export = ["export", *cluster.admin_flags, "--follow", "--dir", tmp_path]
        for command in (
            ["import", "--check", "--from", server.address, "--from-password-file", file],
            [*export, "--to", server.address, "--to-password-file", file],
            ["bench", "load", "--nodes", server.address, "--password-file", file],
        ):
            result = lockstep(*command)
            assert "unknown command" in result.stderr and SECRET not in result.stdout + result.stderr


@pytest.mark.parametrize(
    "words",
    [
        "status --config {file}",
        "status -a{secret}",
        "status {secret}",
        "status --log 127.0.0.1:1,{secret}",
        "status --log 127.0.0.1:1:{secret}",
        "status --log {secret}@127.0.0.1",
        "status --log 127.0.0.1:1 --secret-file {secret}",
        "status --log 127.0.0.1:1 --secret-file /{secret}",
        "import --check --from localhost,password={secret}",
        "import --check --from 127.0.0.1:1,password={secret}",
        "import --check --from {file} --from-password-file {secret}",
        "status --secret={secret}",
        "status --log {secret}",
        "status --log {secret}==:1",
        "status --config {secret}",
        "import --check --from {secret}",
        "import --check --from {file} --flush={secret}",
        "import --check --from {file} --tls-ca-file {secret}",
        "changes --log 127.0.0.1:1 --from {secret}",
        "changes --log 127.0.0.1:1 --memory {secret}",
        "changes --log 127.0.0.1:1 --skip {secret}",
        "restore --from {secret} --dir {file}.new",
        "restore --from {file} --time {secret}",
        "init --log 127.0.0.1:1 --from {secret}",
        "up --dir {file}.new --nodes {secret}",
        "status --log redis://ann:{secret}@127.0.0.1:1",
        "status redis://ann:{secret}@127.0.0.1:1",
        "import --check --from ann:{secret}@127.0.0.1:1",
    ],
)
def test_a_secret_in_the_wrong_place(tmp_path, words):
    (tmp_path / "secret").write_text(SECRET + "==\n")
    result = lockstep(*words.format(file=tmp_path / "secret", secret=SECRET).split())
    assert result.returncode != 0 and result.stderr and SECRET not in result.stdout + result.stderr


@pytest.mark.parametrize(
    "form", ["{1}@localhost", "ann:{1}@{0}", "{0}:{1}", "{0}/0?auth={1}", "{0};{1}", "localhost,password={1}"]
)
def test_an_export_does_not_name_a_file_after_a_login(shared_cluster, tmp_path, monkeypatch, form):
    monkeypatch.chdir(tmp_path)
    result = lockstep(
        "export", *shared_cluster.admin_flags, "--to", form.format(shared_cluster.nodes[0].address, SECRET)
    )
    assert result.returncode == 2 and SECRET not in result.stdout + result.stderr + str(list(tmp_path.iterdir()))


def test_a_name_with_a_time_of_day_is_a_file(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    lockstep("export", *shared_cluster.admin_flags, "--to", "dump-2031-05-17T09:30:00+00:00.rdb", check=True)

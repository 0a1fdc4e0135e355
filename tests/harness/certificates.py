"""Self-signed certificates for 127.0.0.1."""

import subprocess
from pathlib import Path


def make_certificate(
    directory: Path, name: str, kind: str = "ec -pkeyopt ec_paramgen_curve:P-256"
) -> tuple[Path, Path]:
    certificate, key = directory / f"{name}.crt", directory / f"{name}.key"
    request = f"openssl req -x509 -newkey {kind} -nodes -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-subj", f"/CN={name}", "-out", certificate, "-keyout", key], check=True)
    return certificate, key

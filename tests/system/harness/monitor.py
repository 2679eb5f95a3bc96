"""A running `ramvol monitor`, and its HTTP interface."""

import http.client
import re

from harness.cluster import Cluster
from harness.waiting import wait_until


class Monitor:
    def __init__(self, cluster: Cluster, host: str = "127.0.0.1") -> None:
        options = ("--listen", f"{host}:0", "--interval", "100ms")
        self.process, log_path = cluster.spawn("monitor", *options)
        match = wait_until(lambda: re.search(r":(\d+)/", log_path.read_text()), "it served")
        self.port = int(match[1])

    def send_request(self, path: str, method: str = "GET") -> tuple[int, str]:
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)
        connection.request(method, path)
        with connection.getresponse() as response:
            return response.status, response.read().decode()

    def get_metrics(self) -> dict[str, float]:
        lines = self.send_request("/metrics")[1].splitlines()
        return {line.split()[0]: float(line.split()[1]) for line in lines if line[0] != "#"}

    def wait_for_metric(self, series: str, expected_value: float) -> None:
        def has_value() -> bool:
            return self.get_metrics().get(series) == expected_value

        wait_until(has_value, f"{series} was {expected_value}")

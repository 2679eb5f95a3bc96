"""Usage: csi_client.py SOCKET METHOD < REQUEST_JSON

Calls a method of CSI's Node service, and prints the status as JSON. It is a program of its own,
because gRPC's threads and fork handlers would disturb the tests that fork.
"""

import json
import sys


def main() -> None:
    import csi_pb2
    import grpc
    from google.protobuf import json_format

    socket_path, method = sys.argv[1:]
    request = json_format.Parse(sys.stdin.read(), getattr(csi_pb2, f"{method}Request")())
    with grpc.insecure_channel(f"unix:{socket_path}") as channel:
        try:
            channel.unary_unary(f"/csi.v1.Node/{method}")(request.SerializeToString())
            print(json.dumps(["OK", ""]))
        except grpc.RpcError as error:
            print(json.dumps([error.code().name, error.details()]))


if __name__ == "__main__":
    main()

"""Clients for the PostgreSQL protocol and the HTTP API that share no code with Cohash or its drivers."""

import base64
import hashlib
import hmac
import http.client
import json
import secrets
import socket
import ssl
import struct
from dataclasses import dataclass, field
from urllib.parse import urlsplit

PROTOCOL_VERSION = 196608
SSL_REQUEST = 80877103
# PostgreSQL's connection_failure: the client received no response, so the outcome is unknown.
CONNECTION_FAILURE = "08006"
# A server that loses power does not close its connections.
KEEPALIVE_INTERVAL_SECONDS = 5


@dataclass(frozen=True)
class Endpoint:
    """One coordinator. TLS is used, and verified, if `certificate_file` is set."""

    host: str
    sql_port: int
    http_port: int
    user: str
    password: str
    certificate_file: str | None = None

    def create_tls_context(self):
        return ssl.create_default_context(cafile=self.certificate_file)


def parse_endpoint(sql_url, http_port, password=None, certificate_file=None):
    url = urlsplit(sql_url)
    return Endpoint(url.hostname, url.port, http_port, url.username, url.password or password, certificate_file)


@dataclass
class Response:
    """The last result of a request, with all of its notices. Values are text or None."""

    columns: list = field(default_factory=list)
    rows: list = field(default_factory=list)
    notices: list = field(default_factory=list)


class SqlError(Exception):
    def __init__(self, sqlstate, message, hint=None):
        super().__init__(f"{sqlstate}: {message}")
        self.sqlstate, self.message, self.hint = sqlstate, message, hint


def describe_error(error):
    """Returns the history's record of an SqlError or OSError."""
    if isinstance(error, SqlError):
        return {"sqlstate": error.sqlstate, "message": error.message}
    return {"sqlstate": CONNECTION_FAILURE, "message": repr(error)}


class Connection:
    """A PostgreSQL session. Methods raise SqlError for a server error, and OSError for a timeout or disconnect."""

    def __init__(self, endpoint, timeout_seconds):
        self._socket = socket.create_connection((endpoint.host, endpoint.sql_port), timeout_seconds)
        try:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                self._socket.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_INTERVAL_SECONDS)
            if endpoint.certificate_file:
                self._socket.sendall(struct.pack("!ii", 8, SSL_REQUEST))
                if self._socket.recv(1) != b"S":
                    raise ConnectionError("the server did not accept the SSLRequest")
                self._socket = endpoint.create_tls_context().wrap_socket(self._socket, server_hostname=endpoint.host)
            self._input = self._socket.makefile("rb")
            startup = struct.pack("!i", PROTOCOL_VERSION) + f"user\0{endpoint.user}\0database\0cohash\0\0".encode()
            self._send_message(b"", startup)
            self._authenticate(endpoint.password)
            self._read_response()
        except (OSError, SqlError):
            self._socket.close()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def close(self):
        self._input.close()
        self._socket.close()

    def set_timeout(self, timeout_seconds):
        self._socket.settimeout(timeout_seconds)

    def send_query(self, sql):
        self._send_message(b"Q", sql.encode() + b"\0")

    def execute_simple(self, sql, copy_data=""):
        self.send_query(sql)
        return self._read_response(copy_data)

    def execute_extended(self, sql, parameters):
        values = [str(parameter).encode() for parameter in parameters]
        encoded_values = b"".join(struct.pack("!i", len(value)) + value for value in values)
        self._send_message(b"P", b"\0" + sql.encode() + b"\0\0\0")
        self._send_message(b"B", b"\0\0" + struct.pack("!hh", 0, len(values)) + encoded_values + b"\0\0")
        self._send_message(b"D", b"P\0")
        self._send_message(b"E", b"\0\0\0\0\0")
        self._send_message(b"S", b"")
        return self._read_response()

    def _authenticate(self, password):
        """Runs SCRAM-SHA-256 (RFC 7677)."""
        self._read_authentication()
        client_first = f"n=,r={secrets.token_hex(16)}"
        initial = f"n,,{client_first}".encode()
        self._send_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", len(initial)) + initial)
        server_first = self._read_authentication().decode()
        attributes = dict(attribute.split("=", 1) for attribute in server_first.split(","))
        salted = hashlib.pbkdf2_hmac(
            "sha256", password.encode(), base64.b64decode(attributes["s"]), int(attributes["i"])
        )
        client_key = hmac.digest(salted, b"Client Key", "sha256")
        client_final = f"c=biws,r={attributes['r']}"
        transcript = f"{client_first},{server_first},{client_final}".encode()
        signature = hmac.digest(hashlib.sha256(client_key).digest(), transcript, "sha256")
        proof = base64.b64encode(bytes(a ^ b for a, b in zip(client_key, signature)))
        self._send_message(b"p", client_final.encode() + b",p=" + proof)
        server_signature = hmac.digest(hmac.digest(salted, b"Server Key", "sha256"), transcript, "sha256")
        if self._read_authentication() != b"v=" + base64.b64encode(server_signature):
            raise ConnectionError("the server's SCRAM signature is invalid")

    def _read_authentication(self):
        message_type, body = self._read_message()
        if message_type == b"E":
            raise _parse_error(body)
        return body[4:]

    def _read_response(self, copy_data=""):
        response, error = Response(), None
        while True:
            message_type, body = self._read_message()
            if message_type == b"T":
                response.columns, response.rows = _parse_column_names(body), []
            elif message_type == b"D":
                response.rows.append(_parse_row(body))
            elif message_type == b"d":
                response.rows.append([body.decode()])
            elif message_type == b"N":
                response.notices.append(_parse_error(body).message)
            elif message_type == b"E":
                error = _parse_error(body)
                if b"SFATAL\0" in body:
                    raise error
            elif message_type == b"G":
                self._send_message(b"d", copy_data.encode())
                self._send_message(b"c", b"")
            elif message_type == b"Z":
                if error:
                    raise error
                return response

    def _send_message(self, message_type, body):
        self._socket.sendall(message_type + struct.pack("!i", len(body) + 4) + body)

    def _read_message(self):
        message_type, length = struct.unpack("!ci", self._read_bytes(5))
        return message_type, self._read_bytes(length - 4)

    def _read_bytes(self, byte_count):
        data = self._input.read(byte_count)
        if len(data) < byte_count:
            raise ConnectionError("the server closed the connection")
        return data


def _parse_error(body):
    fields = {item[:1]: item[1:] for item in body.decode().split("\0")}
    return SqlError(fields["C"], fields["M"], fields.get("H"))


def _parse_column_names(body):
    names, offset = [], 2
    while offset < len(body):
        end = body.index(b"\0", offset)
        names.append(body[offset:end].decode())
        offset = end + 19  # The terminator and 18 bytes of type information.
    return names


def _parse_row(body):
    values, offset = [], 2
    while offset < len(body):
        (length,) = struct.unpack_from("!i", body, offset)
        offset += 4
        values.append(None if length < 0 else body[offset : offset + length].decode())
        offset += max(length, 0)
    return values


def open_http_connection(endpoint, timeout_seconds):
    if endpoint.certificate_file:
        context = endpoint.create_tls_context()
        connection = http.client.HTTPSConnection(
            endpoint.host, endpoint.http_port, timeout=timeout_seconds, context=context
        )
    else:
        connection = http.client.HTTPConnection(endpoint.host, endpoint.http_port, timeout=timeout_seconds)
    connection.connect()
    return connection


def get_basic_authorization(endpoint):
    return "Basic " + base64.b64encode(f"{endpoint.user}:{endpoint.password}".encode()).decode()


def send_http_request(connection, method, path, authorization=None, body=None):
    """Returns the status and the body's text."""
    headers = {"Content-Type": "application/json"} | ({"Authorization": authorization} if authorization else {})
    try:
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    except http.client.HTTPException as error:
        raise ConnectionError(repr(error)) from error


def execute_http(connection, endpoint, sql, parameters, settings):
    request = {"sql": sql, "parameters": [str(parameter) for parameter in parameters], "settings": settings}
    _, text = send_http_request(connection, "POST", "/api/v1/sql", get_basic_authorization(endpoint), request)
    body = json.loads(text)
    if body["error"]:
        raise SqlError(body["error"]["sqlstate"], body["error"]["message"], body["error"].get("hint"))
    result = body["results"][-1]
    return Response([column["name"] for column in result["columns"]], result["rows"], result["notices"])

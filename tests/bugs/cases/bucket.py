"""A small S3 server in memory, on loopback: put, get, delete and paged listings."""

import http.server
import threading
import urllib.parse


class Bucket(http.server.ThreadingHTTPServer):
    daemon_threads, request_queue_size, page = True, 256, 1000

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), Handler)
        self.objects = {}
        self.env = {
            "AWS_ACCESS_KEY_ID": "dummy",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        }
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def around(self, method, key, perform):
        """For faults. Gives a status and a body, or None to close the connection."""
        return perform()

    def handle_error(self, *_):
        pass

    def listing(self, prefix, after):
        def cut(key):
            return prefix + "".join(key[len(prefix) :].partition("/")[:2])

        names = sorted(
            it
            for it in {cut(key) for key in list(self.objects) if key.startswith(prefix)}
            if it > after
        )
        text = "".join(
            f"<CommonPrefixes><Prefix>{it}</Prefix></CommonPrefixes>"
            for it in names[: self.page]
            if it[-1] == "/"
        )
        text += "".join(
            f"<Contents><Key>{it}</Key><Size>1</Size><LastModified>"
            f"2027-01-01T00:00:00Z</LastModified></Contents>"
            for it in names[: self.page]
            if it[-1] != "/"
        )
        if len(names) > self.page:
            text += (
                f"<IsTruncated>true</IsTruncated><NextContinuationToken>"
                f"{names[self.page - 1]}</NextContinuationToken>"
            )
        return f"<ListBucketResult>{text}</ListBucketResult>".encode()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def answer(self):
        url, bucket, method = urllib.parse.urlsplit(self.path), self.server, self.command
        key, query = (
            urllib.parse.unquote(url.path[1:].partition("/")[2]),
            dict(urllib.parse.parse_qsl(url.query)),
        )
        size = int(self.headers.get("content-length", 0))
        body = self.rfile.read(size)

        def perform():
            if method == "PUT":
                bucket.objects[key] = body
            elif method == "POST":
                name = body.decode().split("<Key>")[1].split("</Key>")[0]
                bucket.objects.pop(name, None)
                return (
                    200,
                    f"<DeleteResult><Deleted><Key>{name}</Key></Deleted></DeleteResult>".encode(),
                )
            elif method == "DELETE":
                bucket.objects.pop(key, None)
            elif "list-type" in query:
                return 200, bucket.listing(
                    query.get("prefix", ""), query.get("continuation-token", "")
                )
            else:
                found = bucket.objects.get(key)
                return (
                    (404, b"<Error><Code>NoSuchKey</Code></Error>")
                    if found is None
                    else (200, found)
                )
            return 200, b""

        result = len(body) == size and bucket.around(method, key, perform)
        if not result:
            self.close_connection = True
            return
        self.send_response(result[0])
        for header in (
            ("etag", '"1"'),
            ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT"),
            ("content-length", len(result[1])),
        ):
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(result[1])

    do_GET = do_PUT = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass

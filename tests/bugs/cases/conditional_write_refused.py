"""An S3 server has no conditional writes, and says so with `400 NotImplemented`. docs/backup.md
allows such a server, and 0.2.0 backs up to it. Now no backup starts there, since only the status
501 leads to a plain write. CONTROL=1 has the server answer 501.
"""

from bucket import Bucket, Handler
from common import CONTROL, PORT
from local import ENV, main, run, up


class Unconditional(Handler):
    def reply(self, status, body=b""):
        self.send_response(status)
        self.send_header("content-length", len(body))
        self.send_header("etag", '"1"')
        self.send_header("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT")
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        if "if-none-match" not in self.headers:
            return self.answer()
        self.rfile.read(int(self.headers["content-length"]))
        self.reply(501 if CONTROL else 400, b"<Error><Code>NotImplemented</Code></Error>")

    def do_HEAD(self):
        self.reply(200 if self.path[1:].partition("/")[2] in self.server.objects else 404)


def story():
    bucket = Bucket(PORT + 99)
    bucket.RequestHandlerClass = Unconditional
    ENV.update(bucket.env)
    up("shop", "--partitions", 1, "--lanes", 1)
    started = run("backup", "--to", "s3://backups/shop", check=False)
    return started.returncode and started.stderr


main(story)

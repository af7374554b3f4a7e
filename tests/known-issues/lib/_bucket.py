"""A bucket in memory that speaks as much of S3 as backups use."""

import hashlib
import http.server
import re
import threading
import time
import urllib.parse


class Bucket(http.server.ThreadingHTTPServer):
    daemon_threads, request_queue_size = True, 128

    def __init__(s, port):
        super().__init__(("127.0.0.1", port), Handler)
        s.files, s.lock, s.link = {}, threading.Lock(), threading.Lock()
        s.bytes_per_second = None  # of all downloads together
        s.heeds_conditions, s.refusal, s.replaced = True, None, 0
        s.env = dict(
            AWS_ENDPOINT=f"http://127.0.0.1:{port}",
            AWS_ACCESS_KEY_ID="a",
            AWS_SECRET_ACCESS_KEY="b",
            AWS_REGION="us-east-1",
        )
        threading.Thread(target=s.serve_forever, daemon=True).start()

    def __exit__(s, *_):
        s.shutdown()
        s.server_close()

    def handle_error(s, *_):
        pass


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(s, *_):
        pass

    def answer(s, status, body=b"", **headers):
        s.send_response(status)
        for name, value in dict(headers, Content_Length=len(body)).items():
            s.send_header(name.replace("_", "-"), value)
        s.end_headers()
        for at in range(0, len(body), 8192):
            if rate := s.server.bytes_per_second:
                with s.server.link:
                    s.server.free_at = (
                        max(getattr(s.server, "free_at", 0), time.time()) + len(body[at : at + 8192]) / rate
                    )
                    due = s.server.free_at
                time.sleep(max(0, due - time.time()))
            s.wfile.write(body[at : at + 8192])

    def key(s):
        return urllib.parse.unquote(s.path.split("?")[0]).split("/", 2)[2:] or [""]

    def do_PUT(s):
        [key], body, bucket = s.key(), s.rfile.read(int(s.headers["Content-Length"])), s.server
        if bucket.refusal:
            return s.answer(bucket.refusal[0], f"<Error><Code>{bucket.refusal[1]}</Code></Error>".encode())
        with bucket.lock:
            is_taken = key in bucket.files and bucket.heeds_conditions and s.headers["If-None-Match"] == "*"
            if not is_taken:
                bucket.replaced += bucket.files.get(key, body) != body
                bucket.files[key] = body
        s.answer(412) if is_taken else s.answer(200, ETag=f'"{hashlib.md5(body).hexdigest()}"')

    def do_GET(s):
        [key], query = s.key(), dict(urllib.parse.parse_qsl(urllib.parse.urlparse(s.path).query))
        if "list-type" in query:
            prefix, files = query.get("prefix", ""), dict(s.server.files)
            keys = sorted(it for it in files if it.startswith(prefix) and it > query.get("start-after", ""))
            deep = {it for it in keys if "delimiter" in query and "/" in it[len(prefix) :]}
            text = "".join(
                (
                    f"<Contents><Key>{it}</Key><Size>{len(files[it])}</Size><LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
                )
                for it in keys
                if it not in deep
            )
            text += "".join(
                f"<CommonPrefixes><Prefix>{prefix}{it}/</Prefix></CommonPrefixes>"
                for it in sorted({it[len(prefix) :].split("/")[0] for it in deep})
            )
            return s.answer(200, f"<ListBucketResult>{text}</ListBucketResult>".encode())
        if (body := s.server.files.get(key)) is None:
            return s.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        headers = dict(ETag=f'"{hashlib.md5(body).hexdigest()}"', Last_Modified="Fri, 01 Jan 2027 00:00:00 GMT")
        if not (part := re.match(r"bytes=(\d+)-(\d*)", s.headers["Range"] or "")):
            return s.answer(200, body, **headers)
        first, last = int(part[1]), int(part[2] or len(body) - 1)
        s.answer(206, body[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(body)}", **headers)

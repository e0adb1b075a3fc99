# The gateway's HTTP server

## Problem

The JDK's server takes its limits from global system properties, which it reads once per process, and it had [leaked connections](bugs/reset-connections-block-http.md).
A bank also needs TLS with client certificates.

Separately, 48 of 64 small chunked requests got 429. That was not the server's fault: without `Content-Length` the gateway reserved the largest body, 2 MiB of a budget of 32.
`BodyReader` now reserves 1 KiB, and doubles that as the bytes arrive. A declared length is still reserved at once, so a large body is refused before it is read.

## Options

| option | for | against |
| --- | --- | --- |
| Netty | Already shipped. | Its decoder pushes every pipelined request of a read. Blocking reads, back-pressure, `100 Continue` and draining would all be own code. |
| Jetty's core server | It parses on demand, and has blocking streams, so each call keeps its virtual thread and no route changed. | Six more jars. |

Jetty was chosen, from reading; Netty was not built. The jars are in `lib/gateway`, so no other command opens them.

## What Jetty needed

- It has only an idle timeout, which a caller that sends single bytes never reaches. `HttpServer` keeps one deadline per connection and phase instead.
- It limits the bytes of the headers, but not their number. 256 connections without a token, each with 1,900 fields `a:b`, exhausted a heap of 64 MiB; the existing test, with one long field, passed.
  `BoundedConnectionFactory` restores the JDK's limit of 200. It extends a class of Jetty's `internal` package, so `HttpServerTest` must pass after each upgrade.
- Its connection limit stops accepting, so a caller would wait in the backlog. The gateway still closes the excess at once, so that a load balancer moves on.
- Its graceful stop lowers every connection's idle timeout. The gateway instead closes the listener, and waits for the open requests alone.
- It refuses `%2F` in a path by default, but an identifier may have a slash. Routes match the undecoded path, so no decoding can bypass the token.

## Cost

`GatewayBenchmark` sent 1,500 single transfers a second for 6 s, after 10 s of warm-up. It shared 4 cores with the gateway and 4 replicas of 0.3.0. The runs alternated, and no call failed.
The new gateway also has the SDK of 0.4.0, so the difference is not Jetty's alone.

| gateway | p50, ms | p99, ms | CPU seconds, with start and compilation |
| --- | --- | --- | --- |
| 0.3.0 | 47, 41, 24 | 126, 84, 62 | 26.7, 29.3, 25.4 |
| Jetty, at 8a1212f8 | 48, 31, 28 | 149, 67, 75 | 29.9, 29.7, 29.8 |

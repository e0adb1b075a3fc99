# Two billion entries

## The question

With an archive, a replacement took 14 to 16 s at 200 million entries. At two billion, a joiner needs ten times the filters and balance samples, and a retry tests 15 final runs instead of one.
Does a replacement still complete in 3 minutes, and do the oldest IDs still return their receipts? The archive takes about 180 GB, and the development machine has 69 GB free, so the bucket must span several machines.
The smallest set-up is one machine of 8 cores for the replicas, one for the S3 server, and enough single-core machines for its volumes.

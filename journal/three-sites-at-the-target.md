# Three sites at the target rate

## Question

Do three sites 2 ms apart carry 60,000 transfers/s of `app` at a p99 of 50 ms with six voters, through the loss of two voters or of the leading site?

One machine of 32 vCPUs cannot answer that. With six nodes and sites 2 ms apart, 40,000/s took 532 µs per transfer, which is 21 vCPUs, and had a p99 of 66 ms with no failed call.
Without the distance, 60,000/s took 411 µs, or 25 vCPUs, at a p99 of 72 ms, and 4,066 reads failed. Each was one run of 16 s, under a profiler.

## Size of the cluster

Leading costs an estimated 110 µs per transfer, or 6.6 vCPUs, and one site leads all ranges. One copyset has only two nodes there, of at most 8 vCPUs, which also run the network's tunnels.
Two copysets need 18 nodes. The third site never leads, so its nodes have 4 vCPUs and it has no gateway. The others have three gateways of 8 vCPUs each.
Three load generators and the backup's writer have machines of their own.

package simulation

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

// PurgeRequestsWithoutRows makes the first pass of each request range, which raises the coverage and copies no row. The release b2df62df leaves such an archive.
func (g *Gateway) PurgeRequestsWithoutRows(client placement.Client) error {
	if _, err := client.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: keyspace.GetArchiveStartKey()}); err != nil {
		return err
	}
	periodID, err := eventloop.Await(client.Task, func(done func(uint64, error)) { g.Transactions.GetTimestamp(client.Deadline, done) })
	execute := func(operation []byte) {
		_, operationErr := eventloop.Await(client.Task, func(done func(struct{}, error)) {
			g.Transactions.ExecuteOperation(protocol.KindWrite, mvcc.GetOperationKey(operation), operation, client.Deadline, func(status mvcc.Status, _ []byte, err error) {
				if err == nil && status != mvcc.StatusOK {
					err = fmt.Errorf("write with code=%d has status=%d", operation[0], status)
				}
				done(struct{}{}, err)
			})
		})
		err = cmp.Or(err, operationErr)
	}
	for key := keyspace.TableRequest.GetStartKey(); err == nil && keyspace.GetTable(key) == keyspace.TableRequest; {
		status, err := client.DescribeRange(key)
		if err != nil {
			return err
		}
		endKey := status.Descriptor.EndKey
		execute(mvcc.AppendArchivePages(nil, keyspace.AppendArchiveKey(nil, key), keyspace.AppendArchiveKey(nil, endKey), periodID, 0, periodID, nil))
		execute(mvcc.AppendFreezePeriod(nil, key, 0, periodID))
		execute(mvcc.AppendAdvanceCursor(nil, key, endKey, periodID))
		execute(mvcc.AppendPurgePeriod(nil, key, periodID, periodID))
		key = endKey
	}
	return err
}

// RestartNode does not advance the simulated time.
func (c *Cluster) RestartNode(n *Node, erasesDisk bool) error {
	err := n.killProcess(true)
	if erasesDisk {
		n.disk.files = vfs.NewCrashableMem()
	}
	c.startNode(n)
	return err
}

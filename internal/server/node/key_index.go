package node

import (
	"cmp"
	"time"

	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	keyIndexDirectoryName = "keys"
	// archiveScanTimeout, before scaling, bounds one page of a cold range.
	archiveScanTimeout = 5 * time.Second
)

func (n *Node) openKeyIndex(options Options) *keyindex.Index {
	return keyindex.Open(keyindex.Options{
		Loop: options.Loop, Network: options.Network, Logger: options.Logger, Timing: options.Timing, Pacer: n.Store.GetPacer(),
		FS: options.FS, Directory: options.FS.PathJoin(n.Store.GetDirectory(), keyIndexDirectoryName), StoreID: n.Store.GetID(),
		MemoryBytes: cmp.Or(options.KeyIndexBytes, options.MemoryBytes/keyIndexDivisor), ListPeers: n.Store.ListOtherMembers,
		ScanArchive: func(startKey, endKey []byte, purgedID uint64, done func(keyindex.KeyPage, error)) {
			txn.ScanArchivedKeys(n.router, options.Loop.Now()+options.Timing.Apply(archiveScanTimeout), startKey, endKey, purgedID, done)
		},
	})
}

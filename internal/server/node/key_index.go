package node

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/router"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// archiveScanTimeout, before scaling, bounds one page of a cold range.
	archiveScanTimeout = 5 * time.Second
)

func (n *Node) openKeyIndex(options Options) *keyindex.Index {
	return keyindex.Open(keyindex.Options{
		Loop: options.Loop, Network: options.Network, Logger: options.Logger, Timing: options.Timing, Pacer: n.Store.GetPacer(),
		FS: n.Store.GetFS(), Directory: options.FS.PathJoin(n.Store.GetDirectory(), keyindex.DirectoryName), StoreID: n.Store.GetID(),
		MemoryBytes: cmp.Or(options.KeyIndexBytes, options.MemoryBytes/keyIndexDivisor), ListPeers: n.Store.ListOtherMembers,
		// The archive repair checks only the partitions of replicas, so no other may await the return of one.
		IsAbandoned: func(key []byte) bool { return n.hasUnverifiedIndex && n.Store.IsHealthy() && !n.Store.HasReplica(key) },
		ScanArchive: func(startKey, endKey []byte, firstID, purgedID uint64, done func(keyindex.KeyPage, error)) {
			eventloop.Spawn(options.Loop, func(task *eventloop.Task) {
				requiredCoverage, err := n.readRequiredCoverage(task, options, firstID)
				if err != nil {
					done(keyindex.KeyPage{}, err)
					return
				}
				archiveKey := keyspace.AppendArchiveKey(nil, startKey)
				page, err := uniteColdReplicas(n.router, archiveKey, func(sender protocol.QueueingSender) (keyindex.KeyPage, error) {
					return eventloop.Await(task, func(done func(keyindex.KeyPage, error)) {
						txn.ScanArchivedKeys(sender, options.Loop.Now()+options.Timing.Apply(archiveScanTimeout), startKey, endKey, max(purgedID, requiredCoverage), done)
					})
				})
				if err != nil {
					n.refreshRoute(task, options.Loop.Now()+options.Timing.Apply(archiveScanTimeout), archiveKey)
				}
				done(page, err)
			})
		},
	})
}

// uniteColdReplicas returns the union of the pages that scan reads from keyindex.SourceCount nodes with the
// range of archiveKey, or from all if it has fewer.
func uniteColdReplicas(sender *router.Router, archiveKey []byte, scan func(protocol.QueueingSender) (keyindex.KeyPage, error)) (united keyindex.KeyPage, _ error) {
	var addresses []string
	if route, isCached := sender.GetRoute(archiveKey); isCached {
		for _, member := range route.Descriptor.Replicas {
			addresses = append(addresses, member.Address)
		}
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	missingCount := min(keyindex.SourceCount, len(addresses))
	for _, address := range addresses {
		if page, err := scan(sender.NewReplicaSender(address)); err == nil {
			if united, missingCount = united.UnitePage(page), missingCount-1; missingCount == 0 {
				return united, nil
			}
		}
	}
	return keyindex.KeyPage{}, fmt.Errorf("too few replicas of the cold range with key=%x have answered", archiveKey)
}

// refreshRoute caches the current route of key, if its range has a leader.
func (n *Node) refreshRoute(task *eventloop.Task, deadline time.Duration, key []byte) {
	response, err := eventloop.Await(task, func(done func(protocol.AdminResponse, error)) {
		protocol.SendAdmin(n.router, deadline, protocol.AdminRequest{Action: protocol.ActionDescribe, Key: key}, done)
	})
	if err == nil {
		n.router.AddRoutes([]protocol.Route{response.Status.Route})
	}
}

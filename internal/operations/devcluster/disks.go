package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/network/quorum"
)

// RemoveRetiredStores deletes the files that a node has kept of its earlier stores.
func (p *Process) RemoveRetiredStores() error {
	paths, err := filepath.Glob(filepath.Join(p.DataDirectory, "retired-*"))
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// GetRepairedStores returns the store ID of each node by name. It fails unless every range
// has a leader and at least three voters, all of which are healthy.
func GetRepairedStores(ctx context.Context, cluster *client.Client) (map[string]uint64, error) {
	// Nodes are listed first, so that the ranges show the effect of a store that has been replaced.
	nodes, err := cluster.Admin.ListNodes(ctx, &kaldenv1.ListNodesRequest{})
	if err != nil {
		return nil, err
	}
	storeIDs := map[string]uint64{}
	for _, node := range nodes.Nodes {
		storeIDs[node.Name] = node.StoreId
	}
	for request := (&kaldenv1.ListRangesRequest{PageSize: 1000}); ; {
		page, err := cluster.Admin.ListRanges(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, info := range page.Ranges {
			if info.Leader == "" || len(info.Replicas) < quorum.MinVoterCount || len(info.UnhealthyReplicas) > 0 {
				return nil, fmt.Errorf("range {%v} is not repaired", info)
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return storeIDs, nil
		}
	}
}

package gateway

import (
	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
)

// CollectStatus runs the handler of GetStatus on core.
func CollectStatus(core *Core, client placement.Client) *kaldenv1.ClusterStatus {
	return (&adminService{server: &server{core: core, loop: client.Loop}}).collectStatus(client)
}

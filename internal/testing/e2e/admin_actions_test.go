//go:build cluster

package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/client"
	"github.com/kalden/kalden/internal/server/config"
)

// waitForActions returns the actions of identity once there are at least count.
func waitForActions(t *testing.T, c *client.Client, identity string, count int) (actions []*kaldenv1.AdminAction) {
	waitUntil(t, func() bool {
		page, err := c.Evidence.ListAdminActions(t.Context(), &kaldenv1.ListAdminActionsRequest{})
		require.NoError(t, err)
		actions = slices.DeleteFunc(page.Actions, func(action *kaldenv1.AdminAction) bool { return action.Identity != identity })
		return len(actions) >= count
	})
	return actions
}

func (f *fixture) testAdminActions(t *testing.T) {
	options, admin := f.createCredential(t, "operator-1", "operator", config.RoleAdmin, false), openClient(t, f.admin)
	waitUntilAccepted(t, options)
	feedStart, err := admin.Feed.ReadFeed(t.Context(), &kaldenv1.FeedRequest{FromEnd: true})
	require.NoError(t, err)
	h, names := newHTTPClient(t, options), fmt.Sprintf(`"names":[%q]`, f.cluster.Nodes[0].Name)
	h.requireResponse("/v1/nodes", "", http.StatusOK, nil)
	h.requireResponse("/v1/nodes:undrain", `{"dry_run":true,`+names+`}`, http.StatusOK, nil)
	h.requireResponse("/v1/nodes:undrain", `{`+names+`}`, http.StatusOK, nil)
	action := waitForActions(t, admin, "operator", 1)[0]
	require.Equal(t, []string{"operator-1", f.cluster.Gateways[0].Name, kaldenv1.Admin_UndrainNodes_FullMethodName, `{` + names + `}`},
		[]string{action.Credential, action.Gateway, action.Method, action.Parameters})
	waitUntil(t, func() bool {
		page, err := admin.Feed.ReadFeed(t.Context(), &kaldenv1.FeedRequest{Cursor: feedStart.NextCursor, Wait: true})
		require.NoError(t, err)
		feedStart = page
		return slices.ContainsFunc(page.Records, func(record *kaldenv1.SealedRecord) bool {
			return record.Type == "admin_action" && record.AdminAction.String() == action.String()
		})
	})
	require.NotEmpty(t, h.requireResponse(fmt.Sprint("/v1/admin-actions?page_token=", action.Number), "", http.StatusOK, nil)["actions"])
	for _, query := range []string{"page_token=0", "page_token=x", "page_size=201"} {
		h.requireResponse("/v1/admin-actions?"+query, "", http.StatusBadRequest, nil)
	}

	// TrustDisks needs no leader.
	for _, node := range f.cluster.Nodes[:2] {
		node.Kill()
	}
	waitUntil(t, func() bool {
		httpStatus, _ := h.sendRequest("/v1/nodes:trust-disks", "{}")
		return httpStatus == http.StatusOK
	})
	f.cluster.Gateways[0].Kill()
	for _, process := range append(f.cluster.Nodes[:2:2], f.cluster.Gateways[0]) {
		require.NoError(t, process.Start())
	}
	require.NoError(t, f.cluster.WaitUntilReady(t.Context()))
	require.Equal(t, kaldenv1.Admin_TrustDisks_FullMethodName, waitForActions(t, admin, "operator", 2)[1].Method)
}

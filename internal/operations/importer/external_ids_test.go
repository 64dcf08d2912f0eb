package importer

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/versions"
)

// versionedAdmin reports a cluster version.
type versionedAdmin struct {
	kaldenv1.AdminClient
	version versions.Version
}

func (a versionedAdmin) GetStatus(context.Context, *kaldenv1.GetStatusRequest, ...grpc.CallOption) (*kaldenv1.ClusterStatus, error) {
	return &kaldenv1.ClusterStatus{ClusterVersion: uint32(a.version)}, nil
}

func TestExternalIDIsNotSentWhileAGatewayMayDropIt(t *testing.T) {
	path := writeFile(t, transferHeader+",external_id\n1,bank,alice,1,EUR,1999-03-01T00:00:00Z,\n2,bank,alice,2,EUR,1999-03-01T00:00:00Z,E2E-2\n")
	synctest.Test(t, func(t *testing.T) {
		runImport := func(version versions.Version) error {
			api := &contestedLedger{}
			_, err := Run(t.Context(), path, Options{Ledger: api, Import: api, Admin: versionedAdmin{version: version}, RetryTimeout: time.Minute, OnProgress: func(string, int64, int64) {}})
			return err
		}
		require.ErrorContains(t, runImport(versions.Extensions-1), "line 3 has an external_id, which needs cluster_version=5, but the cluster has 4")
		require.NoError(t, runImport(versions.Extensions))
	})
}

func TestExternalIDRevealsACopyInTheFile(t *testing.T) {
	for _, test := range []struct {
		// rows has ID:EXTERNAL_ID:AMOUNT:DAY for each row, and | where another export starts.
		rows    string
		options Options
		isCopy  bool
	}{
		{rows: ":E1:5:1 :E1:5:1", isCopy: true},
		{rows: ":E1:5:1 :e1:5:2", isCopy: true},
		{rows: "a:E1:5:1 :E1:5:2", isCopy: true},
		{rows: "a:E1:5:1 | b:E1:5:2", isCopy: true},
		{rows: ":E1:1:1 :E1:2:1 | :E1:3:2", isCopy: true},
		{rows: "a:E1:5:1 a:E1:5:2", options: Options{AllowRepeatedIDs: true}, isCopy: true},
		{rows: ":E1:5:1 :E1:5:1", options: Options{AllowEqualRows: true}, isCopy: true},
		{rows: "a:E1:5:1 a:E1:6:1 :E1:6:2", options: Options{Format: Format{JoinRows: true}}, isCopy: true},
		{rows: ":E1:5:1 :E1:5:2", options: Options{AllowRepeatedExternalIDs: true}},
		{rows: "a:E1:5:1 b:E1:5:2"},
		{rows: ":E1:5:1 :E1:6:1 :E2:5:1"},
		{rows: ":NOTPROVIDED:5:1 :NOTPROVIDED:5:2 :NULL:5:3 :NULL:5:4"},
	} {
		const header = transferHeader + ",external_id\n"
		content := header
		for row := range strings.FieldsSeq(test.rows) {
			if fields := strings.Split(row, ":"); row == "|" {
				content += header
			} else {
				content += fmt.Sprintf("%s,bank,alice,%s,EUR,2019-03-0%sT00:00:00Z,%s\n", fields[0], fields[2], fields[3], fields[1])
			}
		}
		if _, faults := checkContent(t, content, test.options); test.isCopy {
			require.ErrorContains(t, faults, "line 2 has a posting with the same accounts and external_id", test.rows)
		} else {
			require.NoError(t, faults, test.rows)
		}
	}
}

package importer

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/network/versions"
)

const externalIDRemedy = "remove this row or, if it is not a copy, set --allow-repeated-external-ids"

// checkClusterVersion waits until every gateway stores external IDs. An older gateway would commit the transfers without them.
func (i *importer) checkClusterVersion(ctx context.Context) error {
	if i.externalIDLine == 0 {
		return nil
	}
	return i.retryCall(ctx, func(ctx context.Context) error {
		i.OnProgress("checking the cluster version", 0, 1)
		cluster, err := i.Admin.GetStatus(ctx, &kaldenv1.GetStatusRequest{})
		if err == nil && cluster.ClusterVersion < uint32(versions.Extensions) {
			return status.Errorf(codes.Unavailable, "line %d has an external_id, which needs cluster_version=%d, but the cluster has %d; finish the upgrade, and run the command again",
				i.externalIDLine, versions.Extensions, cluster.ClusterVersion)
		}
		return err
	})
}

// normalizeExternalID returns "" for an ID that identifies no payment. NOTPROVIDED is the placeholder of ISO 20022.
func normalizeExternalID(externalID string) string {
	if externalID == "" || strings.EqualFold(externalID, "NOTPROVIDED") || ambiguousIDPattern.MatchString(externalID) {
		return ""
	}
	return normalizeText(externalID)
}

// listExternalIDHashes covers each of listAccountPairs and the external ID, if transfer has one. It omits the amount,
// because another export may split or sum a payment in another way.
func listExternalIDHashes(transfer *kaldenv1.ImportedTransfer) (hashes []entryHash) {
	if externalID := normalizeExternalID(transfer.ExternalId); externalID != "" {
		for _, posting := range listAccountPairs(transfer) {
			hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", posting.DebitAccountId, posting.CreditAccountId, externalID))
			hashes = append(hashes, entryHash(hash[:]))
		}
	}
	return hashes
}

// indexExternalID adds the keys of next, if it has an external ID. Within one export, different IDs or amounts tell two of postings apart.
func (i *importer) indexExternalID(index *duplicateIndex, next record, postings []*kaldenv1.Posting) error {
	externalID := normalizeExternalID(next.transfer.ExternalId)
	if externalID == "" || i.AllowRepeatedExternalIDs {
		return nil
	}
	for _, hash := range listExternalIDHashes(next.transfer) {
		if err := index.addKey(computeRowKey(keyExternalID, hash[:]), next.line, next.computeExportGroup()); err != nil {
			return err
		}
	}
	if next.hasUsableID() && !i.AllowRepeatedIDs {
		return nil
	}
	for _, posting := range postings {
		content := convertTransfer(&kaldenv1.ImportedTransfer{Postings: []*kaldenv1.Posting{posting}, Reference: externalID}).AppendBody(make([]byte, 0, 256))
		if err := index.addKey(computeRowKey(keyExternalID, content), next.line, next.line); err != nil {
			return err
		}
	}
	return nil
}

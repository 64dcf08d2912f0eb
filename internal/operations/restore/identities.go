package restore

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/server/config"
)

// checkIdentities refuses identities that only the manifest vouches for. Without any, a restore issues the credential admin.
func (s *source) checkIdentities(acceptedID string) error {
	identitiesID := backupformat.ComputeHash(s.manifest.Identities)
	if s.attested.Manifest.IdentitiesDigest == identitiesID || acceptedID == identitiesID {
		return nil
	}
	identities, err := config.DecodeIdentities(s.manifest.Identities)
	if err != nil {
		return err
	}
	grants := sortGrants(slices.Concat(identities.Grants, identities.LimitedGrants))
	// A backup of format 1 has no identities. No signature covers the format, so the old directory must show that admin is valid.
	predatesIdentities := len(s.manifest.Identities) == 0 && !s.report.IsAttested && !s.AllowsUnattested && s.manifest.Format == 1 && hasOriginalAdmin(s.oldCluster)
	if predatesIdentities || s.oldCluster != nil && slices.Equal(identities.Retired, s.oldCluster.RetiredIdentities) &&
		bytes.Equal(protocol.EncodeJSON(grants), protocol.EncodeJSON(sortGrants(s.oldCluster.Grants))) {
		return nil
	}
	return fmt.Errorf("no attestation covers the identities of the manifest, so whoever can write to the backup may have changed or removed some of grants=%s and retired=%q; "+
		"give --root-key the file in the old cluster's directory if that has the same ones, or check each identity, role and prefix and add --accept-identities %s",
		protocol.EncodeJSON(grants), identities.Retired, identitiesID)
}

// hasOriginalAdmin reports whether cluster, which may be nil, has the credential admin and has retired no identity.
func hasOriginalAdmin(cluster *provision.Description) bool {
	return cluster != nil && len(cluster.RetiredIdentities) == 0 &&
		slices.ContainsFunc(cluster.Grants, func(grant config.Grant) bool {
			return grant.Name == provision.AdminCredential && grant.Identity == provision.AdminCredential
		})
}

func sortGrants(grants []config.Grant) []config.Grant {
	return slices.SortedFunc(slices.Values(grants), func(left, right config.Grant) int { return strings.Compare(left.Name, right.Name) })
}

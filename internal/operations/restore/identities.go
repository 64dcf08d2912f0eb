package restore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/server/config"
)

// checkIdentities refuses to issue a credential that only the manifest vouches for.
func (s *source) checkIdentities(acceptedID string) error {
	identitiesID := backupformat.ComputeHash(s.manifest.Identities)
	if s.attested.Manifest.IdentitiesDigest == identitiesID || acceptedID == identitiesID {
		return nil
	}
	identities, err := config.DecodeIdentities(s.manifest.Identities)
	if err != nil {
		return err
	}
	unconfirmed := slices.Concat(identities.Grants, identities.LimitedGrants)
	if s.oldCluster != nil {
		known := map[string][]byte{}
		for _, grant := range s.oldCluster.Grants {
			known[grant.Name] = protocol.EncodeJSON(grant)
		}
		unconfirmed = slices.DeleteFunc(unconfirmed, func(grant config.Grant) bool { return bytes.Equal(known[grant.Name], protocol.EncodeJSON(grant)) })
	}
	if len(unconfirmed) == 0 {
		return nil
	}
	return fmt.Errorf("no attestation covers the identities of the manifest, so whoever can write to the backup may have changed grants=%s; "+
		"give --root-key the file in the old cluster's directory if that has the same grants, or check each identity, role and prefix and add --accept-identities %s",
		protocol.EncodeJSON(unconfirmed), identitiesID)
}

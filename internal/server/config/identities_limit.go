package config

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
)

// MaxIdentitiesBytes bounds the encoded Identities, which share a gRPC message of 4 MiB with a backup's checkpoint and base.
const MaxIdentitiesBytes = 4<<20 - 256<<10

// measureJSON takes a value of strings and booleans, whose encoding cannot fail.
func measureJSON(value any) int {
	encoded, _ := json.Marshal(value)
	return len(encoded)
}

// CheckRoomForGrant fails if a backup could not store the identities of f together with added.
func (f *CredentialsFile) CheckRoomForGrant(added Grant) error {
	if byteCount := measureJSON(f.getIdentities()) + measureJSON(added); byteCount > MaxIdentitiesBytes {
		return fmt.Errorf("with credential name=%q, the names, roles and prefixes of all credentials take %d bytes, but a backup stores at most %d; revoke credentials, or use fewer prefixes",
			added.Name, byteCount, MaxIdentitiesBytes)
	}
	return nil
}

// omitLargestGrants retires grants until excessBytes are saved, and returns their names. A restore issues no credential for those.
func (i *Identities) omitLargestGrants(excessBytes int) (omittedNames []string) {
	grants, byteCounts, isOmitted := slices.Concat(i.Grants, i.LimitedGrants), map[string]int{}, map[string]bool{}
	for _, grant := range grants {
		byteCounts[grant.Name] = measureJSON(grant)
	}
	slices.SortStableFunc(grants, func(left, right Grant) int { return cmp.Compare(byteCounts[right.Name], byteCounts[left.Name]) })
	for ; excessBytes > 0 && len(grants) > 0; grants = grants[1:] {
		grant := grants[0]
		excessBytes -= byteCounts[grant.Name] - measureJSON(grant.Identity) - len(",")
		i.Retired, omittedNames, isOmitted[grant.Name] = append(i.Retired, grant.Identity), append(omittedNames, grant.Name), true
	}
	isOmittedGrant := func(grant Grant) bool { return isOmitted[grant.Name] }
	i.Grants, i.LimitedGrants = slices.DeleteFunc(i.Grants, isOmittedGrant), slices.DeleteFunc(i.LimitedGrants, isOmittedGrant)
	return omittedNames
}

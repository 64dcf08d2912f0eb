// Package currency has the decimal places of the current and the withdrawn currencies of ISO 4217.
package currency

import (
	"errors"
	"slices"
	"strings"

	"github.com/moov-io/iso4217"
)

// The errors of GetDecimalPlaces. Each continues a sentence that starts with the currency.
var (
	ErrNotISO               = errors.New("is not in ISO 4217")
	ErrNoMinorUnit          = errors.New("has no minor unit in ISO 4217")
	ErrUnknownDecimalPlaces = errors.New("is a withdrawn code of ISO 4217 whose decimal places are unknown")
)

// withoutMinorUnit has the codes whose minor unit is "N.A." in the standard, such as those of metals. Package iso4217 gives 0 for that.
var withoutMinorUnit = strings.Fields("XAG XAU XBA XBB XBC XBD XDR XFO XFU XPD XPT XSU XTS XUA XXX")

// These are the withdrawn codes that package iso4217 lacks. The standard's list of them has no decimal places, so those
// come from java.util.Currency of OpenJDK 17.
var (
	withdrawnWithTwoPlaces = strings.Fields(`
		AFA ATS AYM AZM BGL CSD CYP DEM EEK FIM FRF GHC GWP IEP LTL LVL MRO MTL MZM NLG RUR SDD SIT SKK SRG STD TMM USS VEB VEF
		YUM ZMK ZWD ZWN ZWR
	`)
	withdrawnWithoutPlaces = strings.Fields(`
		ADP BEF BYB BYR ESP GRD ITL LUF MGF PTE ROL TPE TRL
	`)
	withdrawnWithUnknownPlaces = strings.Fields(`
		ALK AOK AON AOR ARA ARP ARY BAD BEC BEL BGJ BGK BOP BRB BRC BRE BRN BRR BUK CHC CNX CSJ CSK DDM ECS ECV EQE ESA ESB GEK
		GHP GNE GNS GQE GWE HRD ILP ILR ISJ LAJ LSM LTT LUC LUL LVR MAF MLF MTP MVQ MXP MZE NIC PEH PEI PES PLZ RHD ROK SDP SUR
		TJR UAK UGS UGW UYN UYP VNC XEU XRE YDD YUD YUN ZAL ZRN ZRZ ZWC
	`)
)

// GetDecimalPlaces returns the number of digits of minor units in a major unit of the currency with code.
func GetDecimalPlaces(code string) (int, error) {
	current, isCurrent := iso4217.Lookup(code)
	switch {
	case slices.Contains(withoutMinorUnit, code):
		return 0, ErrNoMinorUnit
	case isCurrent:
		return int(current.DecimalPlaces), nil
	case slices.Contains(withdrawnWithTwoPlaces, code):
		return 2, nil
	case slices.Contains(withdrawnWithoutPlaces, code):
		return 0, nil
	case slices.Contains(withdrawnWithUnknownPlaces, code):
		return 0, ErrUnknownDecimalPlaces
	}
	return 0, ErrNotISO
}

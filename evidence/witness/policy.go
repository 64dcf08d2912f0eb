// Package witness submits checkpoints to witnesses (C2SP tlog-witness), and checks their cosignatures
// (C2SP tlog-cosignature) against a policy (C2SP tlog-policy).
package witness

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	formatsnote "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"
)

// Limits of a policy.
const (
	MaxWitnessCount = 32
	MaxNameLength   = 255
)

// Witness is one witness of a policy.
type Witness struct {
	Name     string
	Verifier note.Verifier
	// URL is the submission prefix. It may be nil, because verification needs none.
	URL *url.URL
	// publicKey identifies the key under any name.
	publicKey string
}

// group is a member of a policy. A witness is a group that has no members.
type group struct {
	name      string
	threshold int
	members   []*group
	isMember  bool
}

// Policy lists witnesses, and says which of them make a quorum.
type Policy struct {
	Witnesses []Witness
	groups    map[string]*group
	quorum    *group
}

// ParsePolicy decodes a policy. It ignores the lines that define logs, because the root key defines the log.
//
// The parser of transparency-dev/formats is not used: it counts a repeated witness twice, and requires URLs.
func ParsePolicy(text string) (*Policy, error) {
	policy := &Policy{groups: map[string]*group{}}
	for index, line := range strings.Split(text, "\n") {
		if err := policy.parseLine(strings.Fields(line)); err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	if policy.quorum == nil {
		return nil, errors.New("no line defines the quorum")
	}
	return policy, nil
}

func (p *Policy) parseLine(fields []string) error {
	switch {
	case len(fields) == 0 || strings.HasPrefix(fields[0], "#") || fields[0] == "log":
		return nil
	case fields[0] == "witness" && (len(fields) == 3 || len(fields) == 4):
		return p.addWitness(fields[1], fields[2], fields[3:])
	case fields[0] == "group" && len(fields) >= 4:
		return p.addGroup(fields[1], fields[2], fields[3:])
	case fields[0] == "quorum" && len(fields) == 2:
		return p.setQuorum(fields[1])
	}
	return fmt.Errorf("%.80q is not `witness NAME KEY [URL]`, `group NAME all|any|COUNT MEMBER...` or `quorum NAME`", strings.Join(fields, " "))
}

func (p *Policy) defineName(defined *group) error {
	if defined.name == "none" || p.groups[defined.name] != nil || len(defined.name) > MaxNameLength {
		return fmt.Errorf("name=%.80q is reserved, already defined or longer than %d bytes", defined.name, MaxNameLength)
	}
	p.groups[defined.name] = defined
	return nil
}

func (p *Policy) addWitness(name, key string, urls []string) error {
	verifier, err := formatsnote.NewVerifierForCosignatureV1(key)
	if err != nil {
		return fmt.Errorf("key=%.120q is not the verifier key of a witness: %w", key, err)
	}
	typedKey, _ := base64.StdEncoding.DecodeString(strings.SplitN(key, "+", 3)[2]) // The verifier has decoded it.
	added := Witness{Name: name, Verifier: verifier, publicKey: string(typedKey[1:])}
	for _, other := range p.Witnesses {
		if other.publicKey == added.publicKey {
			return fmt.Errorf("witness %q has the key of %q", name, other.Name)
		}
	}
	if len(urls) > 0 {
		if added.URL, err = url.Parse(urls[0]); err != nil || added.URL.Host == "" || added.URL.Scheme != "https" && added.URL.Scheme != "http" {
			return fmt.Errorf("url=%q is not https://HOST[/PATH] or http://HOST[/PATH]", urls[0])
		}
	}
	if p.Witnesses = append(p.Witnesses, added); len(p.Witnesses) > MaxWitnessCount {
		return fmt.Errorf("witness %q exceeds the limit of %d witnesses", name, MaxWitnessCount)
	}
	return p.defineName(&group{name: name, threshold: 1})
}

func (p *Policy) addGroup(name, threshold string, memberNames []string) error {
	added := &group{name: name}
	switch threshold {
	case "any":
		added.threshold = 1
	case "all":
		added.threshold = len(memberNames)
	default:
		if added.threshold, _ = strconv.Atoi(threshold); added.threshold < 1 || added.threshold > len(memberNames) {
			return fmt.Errorf("threshold=%q is not any, all or a number from 1 to %d", threshold, len(memberNames))
		}
	}
	for _, memberName := range memberNames {
		member := p.groups[memberName]
		if member == nil || member.isMember {
			return fmt.Errorf("member=%q is not defined on an earlier line, or is already a member of a group", memberName)
		}
		member.isMember, added.members = true, append(added.members, member)
	}
	return p.defineName(added)
}

func (p *Policy) setQuorum(name string) error {
	if p.quorum != nil {
		return fmt.Errorf("quorum=%q follows another quorum", name)
	}
	if p.quorum = p.groups[name]; name == "none" {
		p.quorum = &group{name: name}
	}
	if p.quorum == nil {
		return fmt.Errorf("quorum=%q is not defined on an earlier line", name)
	}
	return nil
}

func (g *group) isSatisfied(witnessNames []string) bool {
	count := 0
	if slices.Contains(witnessNames, g.name) {
		count++
	}
	for _, member := range g.members {
		if member.isSatisfied(witnessNames) {
			count++
		}
	}
	return count >= g.threshold
}

// IsQuorum reports whether cosignatures of the named witnesses would make a quorum.
func (p *Policy) IsQuorum(witnessNames []string) bool { return p.quorum.isSatisfied(witnessNames) }

// ComputeDigest returns a hash of the keys and thresholds that decide a quorum. Names in the policy, URLs and the order of lines do not change it.
func (p *Policy) ComputeDigest() []byte { return p.hashGroup(p.quorum) }

func (p *Policy) hashGroup(hashed *group) []byte {
	input := fmt.Appendf(nil, "%d", hashed.threshold)
	if index := slices.IndexFunc(p.Witnesses, func(listed Witness) bool { return listed.Name == hashed.name }); index >= 0 {
		listed := &p.Witnesses[index]
		input = fmt.Appendf(input, " %q %d %x", listed.Verifier.Name(), listed.Verifier.KeyHash(), listed.publicKey)
	}
	var memberHashes [][]byte
	for _, member := range hashed.members {
		memberHashes = append(memberHashes, p.hashGroup(member))
	}
	slices.SortFunc(memberHashes, bytes.Compare)
	digest := sha256.Sum256(fmt.Appendf(input, " %x", memberHashes))
	return digest[:]
}

// Cosignature is a witness's statement that, at Time, a tree was the largest that it had seen, and extended all others.
type Cosignature struct {
	Witness string    `json:"witness"`
	Time    time.Time `json:"time"`
}

// findSignature returns the valid signature of w on a signed note.
func (w *Witness) findSignature(signed []byte) (note.Signature, error) {
	opened, err := note.Open(signed, note.VerifierList(w.Verifier))
	if err != nil {
		return note.Signature{}, err
	}
	return opened.Sigs[0], nil
}

// CheckQuorum returns the valid cosignatures of a checkpoint, and an error unless they make a quorum.
// It does not check the log's signature.
func (p *Policy) CheckQuorum(signedCheckpoint []byte) (cosignatures []Cosignature, _ error) {
	var names []string
	for _, listed := range p.Witnesses {
		signature, err := listed.findSignature(signedCheckpoint)
		if err != nil {
			continue
		}
		signTime, _ := formatsnote.CoSigV1Timestamp(signature) // A valid cosignature has one.
		cosignatures, names = append(cosignatures, Cosignature{listed.Name, signTime.UTC()}), append(names, listed.Name)
	}
	if !p.IsQuorum(names) {
		return cosignatures, fmt.Errorf("the checkpoint has valid cosignatures of the witnesses %q, which do not make quorum %q", names, p.quorum.name)
	}
	return cosignatures, nil
}

#!/usr/bin/env bash
# Builds the Linux tarball and the Debian package into dist/. GOARCH selects amd64 or arm64.
# Needs Go, git, GNU tar and dpkg-deb.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

architecture=$(go env GOARCH)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/root
prefix=$root/usr
SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct)}
export SOURCE_DATE_EPOCH CGO_ENABLED=0

GOOS=linux go build -buildvcs=true -trimpath -ldflags=-w -o "$prefix/bin/kalden" ./cmd/kalden
# The module version, such as v1.2.0 or v1.2.1-0.TIME-COMMIT. In Debian's order "~" marks a prerelease.
# Go records no version in a linked worktree.
version=$(go version -m "$prefix/bin/kalden" | awk '$1 == "mod" { print $3 == "(devel)" ? "0.0.0-devel" : substr($3, 2) }')
debian_version=$(tr - '~' <<<"$version")

host_binary=$staging_directory/kalden
GOOS='' GOARCH='' go build -buildvcs=true -trimpath -ldflags=-w -o "$host_binary" ./cmd/kalden
"$host_binary" completion bash | install -D -m 644 /dev/stdin "$prefix/share/bash-completion/completions/kalden"
"$host_binary" completion zsh | install -D -m 644 /dev/stdin "$prefix/share/zsh/vendor-completions/_kalden"
"$host_binary" completion fish | install -D -m 644 /dev/stdin "$prefix/share/fish/vendor_completions.d/kalden.fish"
install -D -m 644 -t "$prefix/lib/systemd/system" deploy/systemd/*.service
install -D -m 644 deploy/systemd/sysusers.conf "$prefix/lib/sysusers.d/kalden.conf"
install -D -m 644 -t "$prefix/share/kalden/prometheus" deploy/prometheus/{alerts,prometheus}.yml
install -D -m 644 -t "$prefix/share/kalden/grafana" deploy/grafana/latency.json
install -D -m 644 -t "$prefix/share/kalden" deploy/s3-backup-policy.json
for page in docs/README.md docs/*/*.{md,png}; do
	install -D -m 644 "$page" "$prefix/share/doc/kalden/${page#docs/}"
done
deploy/write-notices.sh "$prefix/bin/kalden" >"$prefix/share/doc/kalden/third-party-notices.txt"
gzip -9n <CHANGELOG.md >"$prefix/share/doc/kalden/NEWS.gz"
sed -e "s/@VERSION@/$debian_version/" -e "s/@DATE@/$(date --utc --rfc-email --date="@$SOURCE_DATE_EPOCH")/" deploy/debian/changelog |
	gzip -9n >"$prefix/share/doc/kalden/changelog.gz"

mkdir -p dist
rm -f dist/kalden-*-linux-"$architecture".tar.gz dist/kalden_*_"$architecture".deb
name=kalden-$version-linux-$architecture
tar --create --gzip --file "dist/$name.tar.gz" --directory "$root" --transform "s/^usr/$name/" \
	--sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" usr

install -D -m 755 -t "$root/DEBIAN" deploy/debian/{postinst,prerm}
sed -e "s/@VERSION@/$debian_version/" -e "s/@ARCHITECTURE@/$architecture/" -e "s/@SIZE@/$(du -sk --apparent-size "$prefix" | cut -f1)/" \
	deploy/debian/control >"$root/DEBIAN/control"
dpkg-deb --root-owner-group -Zgzip --build "$root" dist
(cd dist && sha256sum -- *.tar.gz *.deb | tee SHA256SUMS)

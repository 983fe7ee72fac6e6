# The package reaches another database, or an edge in another jurisdiction

**Found by** a tester of 0.5.0, which was a model.

**A name.** With the manual's `encodeURIComponent(name)`, the workspace `acme/../globex` opened `globex`, since `@libsql/client` decodes a path before it resolves its dots.
A `fetch` sees only the resolved URL, so it can't help. The new `databaseUrl` refuses a name that isn't valid, and the manual uses it. Our `createClient`, the Python package and
`@tidewater/sync` also refuse a URL with dots or encoded slashes in its path.

**A jurisdiction.** The package learnt of every region's edges, and sent repeats to any of them. The list of edges now has the regions of each jurisdiction. If all the URLs that
the app gave are in one, the package drops the edges outside it.

Having the server list only its own jurisdiction's edges was dropped. An app server outside it that has one database inside would get a short list and a long one in turn, and
close most of its connections each time.

**Cost.** If all of a jurisdiction's edges are out of reach, requests fail. Earlier versions of the package don't read the new field.

**Tests.** `leak_encoded_workspace_name` and `leak_package_sends_rows` in `tests/cases/clients`, and the last tests of `tests/clients/js/repeats.test.js`.

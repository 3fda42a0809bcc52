# Without a UTF-8 locale, `muster call` ran different names together

**Found by** the independent test of a newcomer's work. The second independent test of the clients and connectors found the output's side
(`output-without-locale-garbles-item`).

**How it showed.** Under cron, the clients `北京-1` and `上海-1` both got index 0, and a taken item was printed with question marks.

**Cause.** The JVM decodes arguments and encodes output by the locale. In the C locale every other byte becomes U+FFFD.

**Fix.** The launcher always sets `LC_ALL=C.UTF-8`, and `muster tasks` gives its programs the caller's value back. Output is always UTF-8. An
argument that still holds U+FFFD is refused, which covers other encodings, a system without that locale, and `java -jar`.

**Also weighed.** Replacing only an ASCII locale would keep Latin-1 arguments working, but needs a `locale` process at each start, and leaves
output that Latin-1 cannot hold. **Cost:** a Latin-1 terminal's letters are refused.

**Tests.** `ShellScriptsIT.textBeyondAsciiNeedsNoLocale` and `anArgumentThatIsNotUtf8IsRefused`.

**Case.** `user/call-without-locale-merges-names`.

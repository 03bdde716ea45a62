import eslint from "@eslint/js";
import typescript from "typescript-eslint";

export default typescript.config(
  { ignores: ["dist"] },
  eslint.configs.recommended,
  typescript.configs.strict,
  {
    // The conformance driver has its types only once they have been generated from a running node.
    files: ["src/**", "test/**"],
    extends: [typescript.configs.recommendedTypeCheckedOnly],
    languageOptions: { parserOptions: { projectService: true } },
  },
);
